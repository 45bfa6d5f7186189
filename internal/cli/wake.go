package cli

import (
	"fmt"
	"time"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.1f", duration.Seconds()*1000)
}

func formatWake(wake *cirrusv1.Wake) string {
	queue, disk, restore, app := wake.GetQueue().AsDuration(), wake.GetDisk().AsDuration(), wake.GetRestore().AsDuration(), wake.GetApp().AsDuration()
	return fmt.Sprintf("%s ms (queue %s, disk %s, restore %s, app %s): %s on %s, %s ago", formatMilliseconds(queue+disk+restore+app),
		formatMilliseconds(queue), formatMilliseconds(disk), formatMilliseconds(restore), formatMilliseconds(app),
		wake.GetRevision(), wake.GetHost(), formatAge(wake.GetStartTime()))
}
