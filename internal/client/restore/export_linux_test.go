package restore

var BeforeRelocking, BeforeMakingFolder = &beforeRelocking, &beforeMakingFolder
