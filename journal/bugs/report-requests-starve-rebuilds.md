# Requests for reports kept the leader from starting rebuilds

Found by seed 196780 with three copies. The code is the same in b1c60a04.

**Symptom.** Three clones waited for ever in their takeovers, for members that had been given up long before. Another volume got its new witness after 37 s.

**Cause.** A plan changes either leases or candidates, and leases went first. The leader asks the holder of each degraded volume for a report every `holder_timeout` ÷ 2.
Three such volumes had fallen into step so that every plan had one request. So no plan started a rebuild or abandoned a member, and the volumes stayed degraded.
A fleet could reach that state too: 5,000 degraded volumes need 330 requests a second. That was calculated, and not observed.

**Wrong guesses.** That the record had dropped an abandoned member, [as before](../three-copies.md#a-takeover-after-a-power-loss), and that the holder did not report its wait.

**Fix.** After a plan that left out the candidates, the next one tries them first. The rebalancer still waits for both.

**Test.** `RepairTest.ReportRequestsInEveryPlanDoNotPreventARebuild`, with a mutation.
