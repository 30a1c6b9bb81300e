// Command hold keeps a file open for writing until its input ends, as a mail program does.
// Its arguments are the file, and "alone" or "shared".
package main

import (
	"fmt"
	"io"
	"log"
	"os"

	"golang.org/x/sys/windows"
)

func main() {
	share := map[string]uint32{"alone": 0, "shared": windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE}[os.Args[2]]
	_, err := windows.CreateFile(windows.StringToUTF16Ptr(os.Args[1]), windows.GENERIC_READ|windows.GENERIC_WRITE, share, nil, windows.OPEN_EXISTING, 0, 0)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("held")
	_, _ = io.Copy(io.Discard, os.Stdin)
}
