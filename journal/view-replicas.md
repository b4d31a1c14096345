# Replicas and replacements of views

## Problem

With 756 MB of input, SIGTERM to a worker stalled its view for 7.1 s and SIGKILL for 9.6 s. Writers of one source fenced each other, so no second worker could
stand by. A new definition needed a new collection, which ended listeners and left dependent views on the old one.

## Replicas

Replicas compute the same updates, so one may continue from the other's upper. That is wrong if the other wrote anything else: a gap, or another definition's rows.
Those take the exclusive handle, which fences the shared generation.

| Question | Choice | Rejected |
|---|---|---|
| How a replica gets the shared handle | It joins the generation of a description, by compare-and-set. That also proves that the description still holds | The prototype's open-or-join, which superseded an exclusive handle in the middle of a large append, and needed a second description |
| An append after the other replica's | The partition skips the updates below its upper | A refusal and a retry. Replicas alternate, so nearly every append would take two round trips, and an idle advance three |
| Who takes the exclusive handle | Each replica decides from the reports | A primary that the controller picks. A failed primary had to wait 1 s for its demotion, and blanked a healthy view if the controller was paused |
| One replica extends a gap while another recomputes | The second takes the handle, and writes its contents at the upper that it finds | Insisting on the snapshot's timestamp, which the gap has passed by then, every time |
| When a replica is current | Once an append of its own finds the upper at most 250 ms ahead | Once it has hydrated. It is then behind by the time of the hydration, and a drain would stall the view for the catch-up |
| When an old replica stops | The controller removes it once the successors are current | Being fenced by the successor, which sharing ends |

## Replacements

| Question | Choice | Rejected |
|---|---|---|
| Which definition the contents follow | A revision that the append sets | A row of a system table, which no transaction can change together with an append. After a crash between the two, the old definition would resume on the new contents |
| Who switches | The new replica, once it has hydrated | The caller. The replica would keep its snapshot in memory for as long as the caller is gone, and other views wait for that memory |
| The order of revisions | None. The row says which is wanted | Rising ones. A cancellation that loses the race would have needed a third definition and another hydration |
| When the difference is staged | Before the old replicas are fenced, without timestamps | After it, which stalls the view for a scan of its output. Catching up first and keeping the snapshot can deadlock: a dataflow waits for the memory of its own output |
| An old definition that is behind | The call waits for it to reach the present, or changes nothing | Starting anyway. The new inputs may be compacted there, which leaves a gap and ends the listeners |
| Which definition a backup has | The old one, unless the output had the new revision at the backup's timestamp. The partition keeps the time of each change | The revision at the end of each segment: with two replacements in one, as while the backup is down, a restore between them got the first definition. Always the new one, as first built. One that had failed stayed in every backup until someone repeated the command. In a test with failing replacements, 2 of 16 restores turned a current view into a failed one, and lost its definition |

## Measurements

`jovial-services-bench replicas` on an idle 32-core machine, with a union of 750 MB. The figures are the longest waits for the view after a commit, in ms.

| Event | One replica | Two replicas, three runs |
|---|---|---|
| None | 29 | 24, 7, 5 |
| SIGKILL | 10,375 | 7, 4, 7 |
| SIGSTOP | 10,787 | 7, 6, 4 |
| SIGTERM | 5 | 8, 7, 5 |
| Replacement | 21 | 26, 37, 26 |

So the drain alone removes the stall of SIGTERM, and the second replica those of the other two. The rejected options were not built, and the cost of a second replica
under many views was not measured.

## Wrong guesses

- The order in which replicas move to a joining worker seemed not to matter. A worker that replaces a crashed one joins before the old lease ends, so it got the failed
  views first, and they took the memory of a healthy one. The old placement had passed that test by the order of the names. Failed replicas now move last.
- The output's revision seemed to prove a replacement. But a cancelled one can still take effect: its caller saw success, the replacement that had cancelled it
  failed, and the view returned to the definition before both. A call now succeeds only once its predecessor is out of the row.
- A replica that recomputes seemed to need only the check that no other is current. But it chose its snapshot while the view had a gap, another replica then ended
  the gap, and that one's restart left nobody current. The result was a second gap, over timestamps that it could have resumed. It now leaves a gap only at the upper
  that it started from, or above another gap. That check reads the output, so it does not depend on the reports.
- A failed replica took the end of the other's lease for the failure of all, until the controller had reassigned it. It now waits for that. Two more cases were found by
  reading and have no test: a failed replica stayed failed while it caught up, and a pending successor did not wait for a predecessor that was resuming.
- A cascade counted the inputs of both definitions, so dropping the input of a failed replacement dropped a healthy view and its readers. It now follows the definition
  in effect, and removes the other.
- A storage quota refuses a staged difference as `overloaded`, not as `invalid`. So such a replacement waits instead of failing.
