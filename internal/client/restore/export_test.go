package restore

var AfterRename, AfterSettingAside = &afterRename, &afterSettingAside
