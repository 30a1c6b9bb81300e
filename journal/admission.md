# One admission

**Problem.** A backup comes to exist in six ways, and each picked its own checks. A table of ways against guards, made by reading, had a gap for most of the bugs of parking: [Q1](bugs/Q1-repeat-extended-nothing.md), [Q2](bugs/Q2-policy-expired-names-saved-once.md) and [Q3](bugs/Q3-two-contents-beside-a-parked-name.md) among them.

| Design | Verdict |
| --- | --- |
| Add the missing check to each caller | That is how the gaps came about. The next way in would start with none. |
| One function in the gateway | It cannot exclude a rival, since only the log orders them. |
| Each way lists the guards that it wants | A new guard then covers no way until someone remembers it. |
| Each guard lists the ways that it spares, with a reason | Chosen. What is forgotten is checked, and not skipped. |

The table is in `catalog/admission.go`. Its test drives each way through the log with each guard made to refuse, and fails for a way or a guard that has no place in its own table.

Replicas of 0.6.0 apply the same log during an upgrade, so a guard may refuse only what that release did, unless the command has a field of level 3. That is why a redaction and a repeat are spared the check for lost chunks in the log, and have the cells asked instead.

**Conditions.** A guard's condition is a field of the command, and at first one that was unset was not checked. At level 3 the log refuses a command that has neither the condition nor a waiver by name.
Deriving the waivers from the unset fields would prove nothing, so each is set where the gateway learns that it applies. Writing this showed that the log never checked a group's members for emptiness, although its table said so. Their gateway does, and the row now says that.

**What is not done.** Revocations and closing cases are still judged by the gateway.
