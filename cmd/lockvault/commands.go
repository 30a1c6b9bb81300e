package main

import (
	"slices"

	"github.com/spf13/cobra"
)

// commands lists the top-level commands under their headings in the help.
func (a *app) commands() []commandGroup {
	if len(a.args) > 0 && a.args[0] == "backup" { // every machine runs it each night, and declaring the rest takes a millisecond
		return []commandGroup{{"Backing up:", []*cobra.Command{a.backupCommand()}}}
	}
	return []commandGroup{
		{"Backing up and restoring:", []*cobra.Command{
			a.backupCommand(),
			a.listCommand(),
			a.restoreCommand(),
			a.recoverCommand(),
		}},
		{"Looking inside backups:", []*cobra.Command{
			a.catCommand(),
			a.diffCommand(),
			a.findCommand(),
			a.lsCommand(),
			a.mountCommand(),
			a.nbdCommand(),
			a.walFetchCommand(),
		}},
		{"Keeping and erasing:", []*cobra.Command{
			a.lockCommand(),
			a.holdCommand(),
			a.releaseCommand(), a.holdsCommand(),
			a.eraseCommand(),
			a.reinstateCommand(),
			a.admitCommand(),
			a.redactCommand(),
			a.caseCommand(),
			a.receiptCommand(),
			a.verifyReceiptCommand(),
			a.policyCommand(),
			a.archiveCommand(),
			a.approvalCommand(),
			a.auditCommand(),
		}},
		{"Running a cluster:", slices.Concat([]*cobra.Command{
			a.gcCommand(),
			a.statusCommand(),
			a.reportCommand(),
			a.enrolCommand(),
			a.checkCommand(),
			a.jobCommand(), a.agentCommand(), a.quotaCommand(), a.s3KeyCommand(),
			a.upgradeCommand(),
		}, a.serviceCommands(), a.serverCommands())},
		{"Trying and measuring:", a.trialCommands()},
	}
}
