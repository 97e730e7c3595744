# The cutoff of IRI templates

## Problem

At 12 billion triples a short query spent 0.27 rounds in `lexicon.findIds`, against 0.014 on 14 local nodes with 10 million, while all its other counts carried over. That is the share of the queries
that start from a compound, an assay or a trial, whose IRIs are a prefix and a number and should need no lookup.

About 4.5% of the generator's protein accessions look like a stem and a number (`QROQHD6`), and [get a template each](term-ids.md#the-template-rule). With 72 million proteins that is 3 million templates, and only the first 2^18 have IDs.
Every namespace that the load met after the proteins was therefore minted IRI by IRI. No smaller run could show it: a billion triples stay just under the limit. Gene symbols and article titles do the same in real data.

The earlier guess, that those accessions themselves cost the rounds, was wrong: they are 1% of the roots.

## Options

A term's ID must not depend on who encodes it or when, and existing stores must keep theirs.

| Option | Outcome |
|---|---|
| A stricter rule for stems | No function of one IRI tells `CHEMBL12` from `QROQHD6`, and any change gives stored IRIs other IDs |
| A rule version in the cluster metadata | Backups, archives and restores would each have to carry it, and existing stores gain nothing |
| More template indexes, under a new tag | It only moves the limit, and every node would cache millions of templates |
| A marker among the templates. Later ones serve only numbers with four digits or more | **Chosen.** The log orders it like any term, and whatever copies the lexicon copies it |

Whoever interns a short number with a template index of 4,096 or more mints the marker, once cluster version 6 is active. Smaller stores never notice.

- **A lookup that misses the marker proves nothing**, since the replica may be older than the cached template. So a node reads the templates by index, up to the one in question. A replica that lacks an index refuses.
- Those templates' hashes also tell the node that an accession has no template, without a message, so later accessions mint none.
- A load's batches could together mint all indexes before any of them returns. Until the marker is known, a request therefore mints the templates of short numbers 64 at a time.
- A backup's manifest says that it may have a marker, so that 0.5.0 refuses it.
- `check` no longer reports a minted IRI with a number once there are over 4,096 templates; the threshold was 2^18.

## Checks

`TemplateCutoffTest` interns overlapping batches on five simulated nodes, with late and repeated messages, and across an upgrade. It found each of four planted faults: deciding without reading the templates,
no lookup of the whole IRI after an absent template, 4,096 in place of the marker's index, and undivided batches.
