package restore

var LocalFileSystems = syncedWhole
