# A sole survivor overwrote its identity when one file was missing

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A recovered node with the usual join list started without one segment. It took a new node ID, and putting the file back no longer helped.

**Cause.** `NodeFactory` took any other entry of the join list for proof that other nodes have the data.

**Fix.** A node with a valid identity and no known peers refuses to start. One whose store is missing keeps its identity until a member of its
cluster has answered. Two neighbours in `MembershipClient` were fixed with it: the store of an earlier identity was deleted while that ID was still a
member at another address, and a failed write of the identity or of the marker `unreplicated` was ignored. That now halts the node.

**Cost.** None.

**Test.** All cases of `IdentityFilesTest`, and `NodeIdentityTest.aNodeThatCannotUpdateItsIdentityHalts`, failed before.

**Scenarios.** `tester-operator-sole-survivor-identity` and `tester-operator-marker-write-ignored` failed on 0.2.0, and pass with their controls.
