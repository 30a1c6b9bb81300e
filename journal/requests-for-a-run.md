# Requests for a run

## The problem

`job run` took one name, needed both sites, and stood for good, so a rebuilt machine carried it out and became `latest` ([Z8](bugs/Z8-rebuilt-machine-carried-out-an-old-request.md)).
A request should reach a pattern, work while a site is away, and run once. Agents of 0.7.0 know only one ID, which they obey whenever it is new to their state file.

## Where it is kept

These options were reasoned about, and only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| A record for each machine | A pattern may stand for 40,000, and the cluster has no list of them. |
| A record for each request | A removed record stays for good, so a script that asks each hour would fill cell 0. |
| **A record for each pattern** | Chosen. Both sites replace it, and one alone adds beside it. A machine hears only of the newest request that matches it, which is all that old agents can take. |

Requests are ordered by a counter. By dates, one made under a slow clock would hide behind an older one.

## Running once

| Rule | What it leaves open |
| --- | --- |
| It expires after 12 hours | A server that is rebuilt the same day. |
| It passes over later credentials | A machine that gets its old config back, or shares a credential. A certificate has its token's date, so the registry now also keeps the date of enrolment. |
| It passes over an agent that has lost its state | An agent that the nodes have never heard of, which is right. |

All three apply. The nodes see a loss of state for themselves: an agent that named its jobs at its last call names none. That needs nothing new of the agent, so it covers those of 0.7.0.
A node that gets such a call first asks the others, since its copy of their rosters may be five seconds old.

We guessed that this was enough, since an agent mostly calls one node. It failed three times.

- In a trial with the real agent of 0.7.0, its third call got the spent request from a node that had yet to copy the news. So the node now has the others copy it before it answers. A new agent is also told the spent ID.
- On two cores, the test of a rebuilt machine repeated a request. The nodes went by the machine's latest call, and a node whose orders were a second old had not seen the request given. So what was given and what is spent are now numbers that only grow, and copies merge by the greater.
  A request also goes only to an agent that names its jobs, so that a lost answer is never taken for a lost state.
- A site that returned from an outage gave the real agent of 0.7.0 a request that had been spent meanwhile. A node now gives such an agent none until it has once copied the others' rosters.

A fourth failure was found by reading: only one call showed the loss, and in a cut it could go to the other site. So every call now shows it. A new agent sends a random ID of its state, and takes no request from a call that lacked the ID.
An agent of 0.7.0 has lost its state if it told of a run and now tells of none. What is left has [no fix](bugs/Z8-rebuilt-machine-carried-out-an-old-request.md).

Our first rule was that an agent takes no request older than its state. It would have ignored `job run` followed by starting the agent, which is how people try a job.
So a first agent takes any request that stands. After a loss of state it takes none. We first let it take one that was under a minute old and that no agent had been given, but a node that is cut off cannot know that.

A credential that was dated by a fast clock would miss the next request. So a request takes the date of the newest credential, if that is up to an hour ahead.
One that was dated by a slow clock got an earlier request. So each log also notes in a new credential the order of its last request. Moving the credential's date past that request would have spread one fast clock's date to all later credentials.

## One site

It exits 9, as a hold does, since machines that reach only the other site hear nothing until the link is back.
A site that has restarted alone cannot vouch for its jobs, and used to refuse agents. It now passes requests on and sends no jobs. An agent of 0.7.0 would take that for the removal of all, so it is still refused there.

A job parks by default because the nodes set `park` in the orders. So stored jobs and old agents follow, and no record is rewritten.
