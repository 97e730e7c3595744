# Runs of the working day on separate machines, toward 0.6.0

## 1 billion triples on 48 machines

**Question.** With validation by key, tentative delivery, one measure of speed and the first steps of stages and loads: what does a request wait for on the topology of the
full size, and does the measure of speed find the machines whose hosts are slow? One machine cannot show either.

## 12 billion triples on 48 machines

**Question.** Does one load of 12 billion now fit and how long does it take, which plans break at that size, and what do the leader and the nodes spend their CPU time on?

## Both versions on the same machines

**Question.** The hosts of that run withheld far less than those of the run of 0.5.0, and its graph differs. How much of the gain remains on the same machines and data?
