package chunk

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

var patchers = sync.Pool{New: func() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(2<<20), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true)) // the options are constant
	return encoder
}}

var unpatchers = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxSize)) // as above
	return decoder
}}

// Patch returns a zstd frame of plain, whose dictionary is base.
func Patch(base, plain []byte) ([]byte, error) {
	encoder := patchers.Get().(*zstd.Encoder)
	defer patchers.Put(encoder)
	if err := encoder.ResetWithOptions(nil, zstd.WithEncoderDictRaw(1, base)); err != nil {
		return nil, err
	}
	return encoder.EncodeAll(plain, nil), nil
}

// Unpatch appends what Patch was given.
func Unpatch(dst, base, patch []byte) ([]byte, error) {
	decoder := unpatchers.Get().(*zstd.Decoder)
	defer unpatchers.Put(decoder)
	if err := decoder.ResetWithOptions(nil, zstd.WithDecoderDictRaw(1, base)); err != nil {
		return nil, err
	}
	return decoder.DecodeAll(patch, dst)
}
