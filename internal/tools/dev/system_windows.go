package dev

import "syscall"

// Nothing here is reached: on Windows, devnode.Look refuses first.
const pauseSignal, resumeSignal, ordersSignal = syscall.Signal(0), syscall.Signal(0), syscall.Signal(0)

func detached() *syscall.SysProcAttr { return nil }
