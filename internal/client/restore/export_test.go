package restore

var AfterRename, BeforeTakingBack, BeforeRemovingFolder = &afterRename, &beforeTakingBack, &beforeRemovingFolder

var AfterSettingAside = &afterSettingAside
