#!/bin/bash
# Usage: scripts/test-kernel.sh PACKAGE PYTEST_ARGUMENT...
#
# Runs pytest on the kernel of PACKAGE, a linux-image .deb file for amd64, under
# QEMU's software emulation. The package is not installed. The guest has no
# network, and sees this machine's files read-only. Build the tests first.
# PACKAGE can also be a directory with a linux-binary and a linux-modules file.
# shellcheck source-path=SCRIPTDIR
package_path=$(realpath -e "${1:?usage: $0 PACKAGE PYTEST_ARGUMENT...}") || exit 1
source "$(dirname "$0")/common.sh"
shift

readonly MODULES=(virtio_pci virtio_blk 9pnet_virtio 9p crc32c_generic ext4 xfs loop fuse nfsd
  overlay sd_mod dm_delay dm_round_robin target_core_iblock iscsi_target_mod iscsi_tcp nvmet_tcp nvme_tcp)

install_packages kernel
work_directory=$(mktemp --directory "$PWD/build/kernel.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
mkdir -p "$work_directory"/initramfs/{bin,host}
find "$package_path" -name '*.deb' -exec dpkg-deb --extract {} "$work_directory" ';'
[[ -e $work_directory/lib ]] || ln -s usr/lib "$work_directory/lib"
release=$(basename "$work_directory"/lib/modules/*)
depmod --basedir "$work_directory" "$release" 2>/dev/null
# An installation would start a service.
tools_directory=$work_directory/tools
mkdir "$tools_directory"
(cd "$tools_directory" &&
  apt-get -qq -o APT::Sandbox::User="$(id -un)" download open-iscsi libopeniscsiusr libisns0 nfs-kernel-server &&
  find . -name '*.deb' -exec dpkg-deb --extract {} . ';')

cat >"$work_directory/run-tests" <<EOF
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount -t fusectl fusectl /sys/fs/fuse/connections
mount -t configfs configfs /sys/kernel/config
mount -t devtmpfs devtmpfs /dev
ln -s /proc/self/fd /dev/fd
for directory in /dev/shm /run /tmp /var; do mount --mkdir -t tmpfs tmpfs \$directory; done
mkdir -p /var/tmp /run/lock /run/etc/{upper,work}
mount -t overlay -o lowerdir=/etc,upperdir=/run/etc/upper,workdir=/run/etc/work overlay /etc
mkdir -p /etc/iscsi /etc/target/pr /var/target/pr
echo InitiatorName=iqn.2027-01.test:guest >/etc/iscsi/initiatorname.iscsi
echo 'node.conn[0].timeo.noop_out_interval = 0' >/etc/iscsi/iscsid.conf
mount /dev/vda /var/tmp && chmod 1777 /var/tmp
busybox ip link set lo up
export LD_LIBRARY_PATH=${tools_directory@Q}/usr/lib/x86_64-linux-gnu
export PATH=/usr/sbin:/usr/bin:${tools_directory@Q}/sbin:${tools_directory@Q}/usr/sbin
export PYTHONDONTWRITEBYTECODE=1 IS_KERNEL_GUEST=1
$(export -p | grep ' ARENAFS_')
cd ${PWD@Q} && uname -sr && python3 -m pytest -p no:cacheprovider --color=no ${*@Q}
echo "pytest exit code: \$?"
# A regular shutdown waits for the disks of a target that has ended.
sleep 1 && echo b >/proc/sysrq-trigger
EOF

(
  cd "$work_directory/initramfs"
  cp /bin/busybox bin/
  echo '#!/bin/busybox sh' >init
  # Some kernels lack a module that only some tests need, or have it built in.
  { modprobe --quiet --dirname .. --set-version "$release" --show-depends --all "${MODULES[@]}" || true; } |
    awk '$1 == "insmod" && !is_listed[$2]++ { print $2 }' |
    while read -r module_path; do
      name=$(basename "$module_path" .xz)
      xz --decompress --stdout --force "$module_path" >"$name"
      # Native multipath would merge the controllers that stand for different hosts.
      [[ $name != nvme-core.ko ]] || name+=' multipath=N'
      echo "/bin/busybox insmod $name" >>init
    done
  cat >>init <<EOF
/bin/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
exec /bin/busybox switch_root /host /bin/bash ${work_directory@Q}/run-tests
EOF
  chmod +x init
  find . | busybox cpio -o -H newc >../initramfs.cpio
)
mkfs.ext4 -q "$work_directory/disk" 16G

qemu-system-x86_64 -accel tcg -cpu Westmere -smp "$(get_job_count 1024)" -m 6G \
  -nodefaults -display none -serial stdio -no-reboot \
  -kernel "$(find "$work_directory" -type f -name 'vmlinuz*')" -initrd "$work_directory/initramfs.cpio" \
  -append 'console=ttyS0 quiet loglevel=3 panic=-1 mitigations=off tsc=reliable' \
  -drive "file=$work_directory/disk,format=raw,if=virtio,cache=unsafe" \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
  </dev/null | tee "$work_directory/console.log"
grep -q '^pytest exit code: 0' "$work_directory/console.log"
