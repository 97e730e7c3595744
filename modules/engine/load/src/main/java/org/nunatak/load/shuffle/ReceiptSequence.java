package org.nunatak.load.shuffle;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;

/**
 * The receipts of segments with consecutive IDs in one range. Loaders repeat all receipts of a load
 * in each report, so their size must not follow the number of segments.
 *
 * @param span encloses all the segments
 * @param nodeIds the nodes that have stored any of them
 */
public record ReceiptSequence(
    long firstSegmentId, int segmentCount, Span span, List<Long> nodeIds) {
  /** Combines {@code receipts}, which are in key order and have consecutive segment IDs. */
  static List<ReceiptSequence> combineReceipts(List<Receipt> receipts, RangeMap rangeMap) {
    return receipts.stream()
        .collect(
            Collectors.groupingBy(
                receipt -> rangeMap.findIndex(receipt.span().keyspace(), receipt.span().getStart()),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(ReceiptSequence::combineAdjacentReceipts)
        .toList();
  }

  private static ReceiptSequence combineAdjacentReceipts(List<Receipt> receipts) {
    Span first = receipts.getFirst().span();
    return new ReceiptSequence(
        receipts.getFirst().segmentId(),
        receipts.size(),
        Span.of(first.keyspace(), first.getStart(), receipts.getLast().span().getEnd()),
        receipts.stream().flatMap(receipt -> receipt.nodeIds().stream()).distinct().toList());
  }

  public Stream<Receipt> streamReceipts() {
    return IntStream.range(0, segmentCount)
        .mapToObj(index -> new Receipt(firstSegmentId + index, span, nodeIds));
  }
}
