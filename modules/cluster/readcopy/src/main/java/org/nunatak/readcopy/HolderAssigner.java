package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One round of deciding which nodes hold each profile. Not thread-safe. */
final class HolderAssigner {
  /**
   * The work per second for which a node is added, if the queries pay for it. It is low, because a
   * burst arrives at once and a new node takes a minute to fill.
   */
  private static final double NODE_WORK_NANOS = 100e6;

  /** From this work per second and node on, a profile competes for the nodes of the others. */
  private static final double OVERLOAD_NANOS = 1e9;

  /** A node moves only if its new profile then still has this many times the work per node. */
  private static final double MOVE_RATIO = 4;

  private static final double OVERLOAD_MOVE_RATIO = 1.25;

  /**
   * One node in this many fills at a time, beyond the minimum of each profile. They share the
   * replicas' CPU, so more of them would only delay the first to finish.
   */
  private static final int FILLING_NODE_DIVISOR = 3;

  private static final int MIN_FILLING_LIMIT = 20;

  /**
   * Below this work per second and node, a further node is only a reserve. Half as many fill then,
   * so that the first holders of all profiles finish earlier.
   */
  private static final double URGENT_WORK_NANOS = 500e6;

  /** Keeping an unused copy for this long costs about half as much as filling it again. */
  private static final Duration SURPLUS_RETENTION = Duration.ofMinutes(20);

  private final Collection<Profile> profiles;
  private final Map<Long, ProfileMessages.Holdings> holdingsByNode;
  private final long nowNanos;
  private final Map<Profile, Double> recentWorkByProfile = new HashMap<>();

  HolderAssigner(
      Collection<Profile> profiles,
      Map<Long, ProfileMessages.Holdings> holdingsByNode,
      long nowNanos) {
    this.profiles = profiles;
    this.holdingsByNode = holdingsByNode;
    this.nowNanos = nowNanos;
  }

  boolean isUnprofitable(Profile profile) {
    return profile.isMature(nowNanos)
        && Profile.HYSTERESIS_FACTOR * countPaidNodes(profile) < Profile.MIN_NODE_COUNT;
  }

  void assignNodes() {
    // The coordinator has the lowest ID, and its planning would delay its copies.
    List<Long> freeNodeIds = new ArrayList<>(holdingsByNode.keySet()).reversed();
    Map<Profile, Double> usefulCounts = new LinkedHashMap<>();
    long fillingCount = 0;
    for (Profile profile : profiles) {
      profile.nodeIds.removeIf(nodeId -> !canHold(nodeId, profile));
      double usefulCount =
          Math.min(
              profile.sumShapes(shape -> shape.getRate(nowNanos) * shape.getQueryNanos())
                  / NODE_WORK_NANOS,
              countPaidNodes(profile));
      double retainedCount =
          Math.max(Profile.MIN_NODE_COUNT, Profile.HYSTERESIS_FACTOR * usefulCount);
      if (profile.nodeIds.size() <= retainedCount) {
        profile.surplusStartNanos = nowNanos;
      }
      while (profile.nodeIds.size() > retainedCount
          && nowNanos - profile.surplusStartNanos > SURPLUS_RETENTION.toNanos()) {
        profile.nodeIds.remove(findSpareNode(profile));
      }
      freeNodeIds.removeAll(profile.nodeIds);
      usefulCounts.put(profile, usefulCount);
      fillingCount += countFillingNodes(profile);
    }
    int fillingLimit = Math.max(MIN_FILLING_LIMIT, holdingsByNode.size() / FILLING_NODE_DIVISOR);
    while (!usefulCounts.isEmpty()) {
      Profile profile =
          Collections.max(
              usefulCounts.keySet(),
              Comparator.comparing(HolderAssigner::lacksMinimum)
                  .thenComparingDouble(other -> computeNodeWork(other, 0)));
      boolean isUrgent = computeNodeWork(profile, 0) >= URGENT_WORK_NANOS;
      boolean needsNode =
          lacksMinimum(profile)
              || (fillingCount < (isUrgent ? fillingLimit : fillingLimit / 2)
                  && profile.nodeIds.size() < requireNonNull(usefulCounts.get(profile)));
      if (needsNode && (addFreeNode(profile, freeNodeIds) || moveNode(profile))) {
        fillingCount++;
      } else {
        usefulCounts.remove(profile);
      }
    }
  }

  private boolean addFreeNode(Profile profile, List<Long> freeNodeIds) {
    // Taking from the zone with the most free nodes leaves a choice for the later profiles.
    Multiset<String> usedZones = countZones(profile.nodeIds);
    Multiset<String> freeZones = countZones(freeNodeIds);
    Optional<Long> nodeId =
        freeNodeIds.stream()
            .filter(candidate -> canHold(candidate, profile))
            .min(
                Comparator.comparing(
                    this::getZone,
                    Comparator.<String>comparingInt(usedZones::count)
                        .thenComparingInt(zone -> -freeZones.count(zone))));
    return nodeId.isPresent()
        && freeNodeIds.remove(nodeId.get())
        && profile.nodeIds.add(nodeId.get());
  }

  /** Takes a node from the profile that needs it least. */
  private boolean moveNode(Profile profile) {
    double workNanos = computeNodeWork(profile, 1);
    double ratio = workNanos > OVERLOAD_NANOS ? OVERLOAD_MOVE_RATIO : MOVE_RATIO;
    // A moving node serves neither profile.
    boolean mayGrow =
        workNanos > NODE_WORK_NANOS && 4 * countFillingNodes(profile) < profile.nodeIds.size();
    Profile donor =
        profiles.stream()
            .filter(other ->
                other.nodeIds.size() > Profile.MIN_NODE_COUNT
                    && canHold(findSpareNode(other), profile))
            .min(Comparator.comparingDouble(other -> computeNodeWork(other, -1)))
            .filter(other ->
                lacksMinimum(profile)
                    || (mayGrow && ratio * computeNodeWork(other, -1) < workNanos))
            .orElse(null);
    if (donor == null) {
      return false;
    }
    Long nodeId = findSpareNode(donor);
    return donor.nodeIds.remove(nodeId) && profile.nodeIds.add(nodeId);
  }

  /** Returns the newest node in the zones in which {@code profile} has the most. */
  private Long findSpareNode(Profile profile) {
    Multiset<String> zones = countZones(profile.nodeIds);
    return Collections.max(
        profile.nodeIds.reversed(),
        Comparator.comparingInt(nodeId -> zones.count(getZone(nodeId))));
  }

  private Multiset<String> countZones(List<Long> nodeIds) {
    return HashMultiset.create(Lists.transform(nodeIds, this::getZone));
  }

  private String getZone(long nodeId) {
    return getHoldings(nodeId).zone();
  }

  private long countFillingNodes(Profile profile) {
    return profile.nodeIds.stream()
        .filter(nodeId -> !getHoldings(nodeId).servedColumns().containsAll(profile.columns))
        .count();
  }

  private static boolean lacksMinimum(Profile profile) {
    return profile.nodeIds.size() < Profile.MIN_NODE_COUNT;
  }

  private double computeNodeWork(Profile profile, int addedNodeCount) {
    return recentWorkByProfile.computeIfAbsent(
            profile,
            _ -> profile.sumShapes(shape -> shape.getRecentRate(nowNanos) * shape.getQueryNanos()))
        / Math.max(1, profile.nodeIds.size() + addedNodeCount);
  }

  private double countPaidNodes(Profile profile) {
    long recordRate =
        profile.nodeIds.stream()
            .mapToLong(nodeId -> getHoldings(nodeId).recordsPerSecond())
            .min()
            .orElse(0);
    return profile.sumShapes(shape -> shape.getSavedNanos(nowNanos))
        / (CopyCosts.IDLE_NANOS
            + CopyCosts.computeNanosPerSecond(profile.byteCount, (double) recordRate));
  }

  private boolean canHold(long nodeId, Profile profile) {
    return getHoldings(nodeId).budgetBytes() >= Math.max(1, profile.byteCount);
  }

  private ProfileMessages.Holdings getHoldings(long nodeId) {
    return requireNonNull(holdingsByNode.get(nodeId));
  }
}
