package restore

var BeforeRelocking = &beforeRelocking
