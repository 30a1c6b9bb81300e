package site

import "encoding/json"

// MarshalJSON leaves the replaced nodes out of configs. No client needs them, and earlier releases refuse a config with an unknown field.
func (s *SiteInfo) MarshalJSON() ([]byte, error) {
	type plain SiteInfo
	return json.Marshal(&plain{Name: s.Name, Incarnation: s.Incarnation})
}
