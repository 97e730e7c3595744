package org.nunatak.query.distributed;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import org.nunatak.query.execution.Step;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.FragmentSpec;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.stage.StagePlanner;

/**
 * Names a fragment to a node that has its plan.
 *
 * @param fingerprint a hash of the stages, which differs on a node with another planner
 */
record FragmentId(FragmentSpec spec, long fingerprint) {

  static FragmentId fromFragment(Fragment fragment) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    for (Stage stage : fragment.stages()) {
      for (Step step : stage.listSteps()) {
        hasher.putUnencodedChars(step.describeStep(Integer::toString));
        Arrays.stream(step.getLiveSlots()).forEach(hasher::putInt);
      }
    }
    return new FragmentId(fragment.spec(), hasher.hash().asLong());
  }

  Fragment deriveFragment(StagePlanner planner) {
    Fragment fragment = planner.deriveFragment(spec);
    PlanDescription.checkEqualPlans(fromFragment(fragment).equals(this));
    return fragment;
  }
}
