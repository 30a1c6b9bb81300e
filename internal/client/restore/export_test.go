package restore

var AfterRename, BeforeTakingBack = &afterRename, &beforeTakingBack
