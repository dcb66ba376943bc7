# A queue in the network gave no `busy` to a program that polls rarely

Script: `overload_without_busy`. Found by a model that tested isolation. [The fix for rare polls](busy-within-reservation.md) caused it, and no release has it.

**Symptom.** A volume wrote within its reservation through a link that was too slow, and its program polled every 3 ms. Accepted requests waited about 1 s, and
55 ms if it polled without a pause.

**Cause.** The detector of a standing queue left out every gap of over 2 ms between polls, which was the whole age of each request.

**Fix.** A request's time in the network counts as a queue, apart from the last four gaps, in which its reply may have waited in the socket.

| Failed attempt | Result |
|---|---|
| Leave out at most four times the longest recent gap | An idle time before the load is such a gap, and hid the queue for 0.5 s. Requests still waited 4.8 s in the test |
| Leave out only the last four gaps of the request's whole age | It refused a program whose requests wait in the client for its own polls |

**Cost.** A program's polls delay the detection by four gaps.

**Test.** `BusyTest.QueueInTheNetworkIsRefusedIfTheProgramPollsRarely`.
