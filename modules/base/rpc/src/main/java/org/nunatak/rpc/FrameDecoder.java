package org.nunatak.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies payloads to the heap as they arrive, so that a large frame needs no direct memory. */
sealed class FrameDecoder extends ByteToMessageDecoder permits AdmittingFrameDecoder {
  private @Nullable MessageFrame partialFrame;
  private int receivedBytes;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    MessageFrame frame = partialFrame;
    if (frame == null) {
      if (input.readableBytes() < MessageFrame.HEADER_BYTES) {
        return;
      }
      frame = MessageFrame.readHeader(input);
      receivedBytes = 0;
    }
    byte[] payload = frame.payload().chunks().getFirst();
    int byteCount = Math.min(input.readableBytes(), payload.length - receivedBytes);
    input.readBytes(payload, receivedBytes, byteCount);
    receivedBytes += byteCount;
    if (receivedBytes == payload.length) {
      partialFrame = null;
      frames.add(frame);
    } else {
      partialFrame = frame;
    }
  }
}
