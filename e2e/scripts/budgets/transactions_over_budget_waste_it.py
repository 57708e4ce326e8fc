"""Offers tables three times their budgets in transactions, and prints the share of each budget that was served.

It looks for a table that was served under half of its budget. Its argument is a seed."""
from rig.launch import *
def go():
    random.seed(int(sys.argv[1])); c=Dev('--nodes',3,'--routers',2,'--controls',1); L=threading.local(); shares=[]
    def call(op,b):
        if not hasattr(L,'a'): L.a=random.choice(c.addresses('router'))
        a=c.connections.call(L.a,op,b,{},None,key=c.key); return a.status,a.raw
    def until(op,b,want=b''):
        for _ in range(200):
            s,o=call(op,b)
            if s==200 and want in o: return
            time.sleep(.1)
        raise Exception(o)
    B,S=200,15
    def run(shape):
        wr,n,kb,pool=shape; T='t-%d-%d-%d-%d'%shape
        th=lambda b:{'ReadCapacityUnits':B,'WriteCapacityUnits':b}
        until('CreateTable',{'TableName':T,'KeySchema':[{'AttributeName':'pk','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'pk','AttributeType':'S'}],'ProvisionedThroughput':th(3000)})
        until('DescribeTable',{'TableName':T},b'ACTIVE')
        K=lambda k:{'pk':{'S':'k%d'%k}}
        if kb:
            with ThreadPoolExecutor(4) as ex: list(ex.map(lambda k:until('PutItem',{'TableName':T,'Item':{**K(k),'x':{'S':'x'*(kb<<10)}}}),range(pool)))
        until('UpdateTable',{'TableName':T,'ProvisionedThroughput':th(B)})
        bar.wait(); time.sleep(3)
        price=2*n*(kb+1 if wr else kb//4+1); out=collections.Counter(); t0=time.time()
        def one():
            ks=random.sample(range(pool),n)
            if wr: s,_=call('TransactWriteItems',{'TransactItems':[{'Update':{'TableName':T,'Key':K(k),'UpdateExpression':'ADD g :o','ExpressionAttributeValues':{':o':{'N':'1'}}}} for k in ks]})
            else: s,_=call('TransactGetItems',{'TransactItems':[{'Get':{'TableName':T,'Key':K(k)}} for k in ks]})
            if 5<time.time()-t0<5+S: out[s]+=1
        with ThreadPoolExecutor(500) as ex:
            at=0
            while at<S+5:
                at+=random.expovariate(3*B/price); time.sleep(max(0,t0+at-time.time())); ex.submit(one)
        shares.append(share:=100*out[200]*price/B/S); return '%s%dx%dK:%d%%'%('rw'[wr],n,kb,share)
    shapes=[(0,3,0,10**6),(0,3,20,300),(0,60,5,600),(0,2,0,10**6),(0,10,0,10**6),(1,3,10,300)]
    bar=threading.Barrier(len(shapes),timeout=60)
    with ThreadPoolExecutor(9) as ex: print(*ex.map(run,shapes))
    return min(shares)<50
judge(go)
