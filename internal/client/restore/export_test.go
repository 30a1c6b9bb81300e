package restore

var AfterRename = &afterRename
