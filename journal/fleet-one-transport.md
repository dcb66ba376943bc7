#The main job on 400 machines with one transport

##The question

    On 400 machines,
    b1c60a04 completed 3.9 of 6 million IOPS, lost 19 parts,
    refused requests within their reservations,
    and failed over without faults.[One transport](one - transport.md) has replaced that path since,
    and the slow machines were reproduced and fixed on one machine.Does that hold with 2,
    000 clients, tunnels and stolen CPUs,
    and how near to bare packets does it come
        ?

        One machine cannot answer that
        : it has neither 400 network stacks nor a host that withholds CPUs from some of them
              .A rehearsal on 24 machines checks the scripts and the cost of a request first.Those
          machines are like the full run's, and each has a node and five clients. A client uses
          24 stores,
    so they already have the fleet's fan-in at each node.

    A second question followed from the full run
    : do the changes below remove the refusals on real tunnels,
      without an injected delay
      ?
