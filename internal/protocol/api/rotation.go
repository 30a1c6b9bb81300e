package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about the master secret, which cell 0 answers (R32).
var (
	// PlanRotation changes nothing.
	PlanRotation = wire.NewMethod[RotationPlanRequest, RotationPlan]("secret.plan", vault.RoleAdmin, wire.Ordinary)
	// RotateSecret gives every node a new secret. The cluster does the rest by itself.
	RotateSecret = wire.NewMethod[RotateRequest, Empty]("secret.rotate", vault.RoleAdmin, wire.Ordinary)
	// FollowRotation says how far that has come.
	FollowRotation = wire.NewMethod[FollowRotationRequest, RotationProgress]("secret.follow", vault.RoleAdmin, wire.Ordinary)
)
