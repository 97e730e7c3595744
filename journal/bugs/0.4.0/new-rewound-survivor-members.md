# A rewound survivor ignored a recovered member

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A crashed node was decommissioned, and later used in `recover`. The rewound survivor still took it for removed, and answered exports and updates with 503.

**Cause and fix.** Those of [bug 50](050-recover-keeps-later-metadata.md): replicas skipped the recovery's checkpoint, and now get it.

**Test.** That of bug 50. The tester's scenario failed on 0.4.0, and passes.
