package policy

// spareOwn keeps and locks the backups that this cluster made itself as if none had been imported (R31).
// So an import takes no period's place from them, supersedes none, and pushes none out of a tier.
func (p *Planner) spareOwn(source string, backups []Backup, fates []Fate) {
	var own []Backup
	var places []int
	for i, b := range backups {
		if b.Imported.IsZero() {
			own, places = append(own, b), append(places, i)
		}
	}
	if len(own) == len(backups) {
		return
	}
	inForce := Planner{rules: p.rules, zones: p.zones}
	for i, alone := range inForce.Plan(source, own) {
		fates[places[i]].spare(alone)
		fates[places[i]].lock(alone.Locks...)
	}
}
