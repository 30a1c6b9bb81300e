package restore

var AfterRename, AfterSettingAside = &afterRename, &afterSettingAside

var AfterSyncingAbove = &afterSyncingAbove
